"""Writes made-up inputs of any size: datasets.py FORMAT ROWS FOLDER. Needs the duckdb package.

FORMAT is omop-csv, omop-parquet, synthea, fhir, meds or vocabulary. A patient has 100 rows: 10 visits at 200
organizations, and 90 lab results with 10,000 codes. The columns are those that the real formats have.
For a vocabulary, ROWS counts concepts, and each has about 12 rows in concept_ancestor.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

FORMAT, ROWS, FOLDER = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
PATIENTS = ROWS // 100
PART_ROWS = 10_000_000
GZIP = "compression gzip"
WORDS = """acute chronic left right upper lower primary secondary malignant benign congenital oral tablet capsule
injection solution extended release fracture neoplasm infection disorder syndrome measurement serum
plasma urine blood liver kidney heart lung artery bone skin brain gastrointestinal hemorrhage diabetes
mellitus atorvastatin celecoxib metformin insulin sodium"""

writers, jobs = ThreadPoolExecutor(3), []
db = duckdb.connect()
db.sql(f"""
    SET threads = 3; SET memory_limit = '8GB'; SET enable_progress_bar = false;
    CREATE MACRO pick(seed, n) AS (hash(seed) % n)::BIGINT;
    CREATE MACRO guid(kind, n) AS md5(kind || n)::UUID::VARCHAR;
    CREATE MACRO began(visit) AS TIMESTAMP '2010-01-01' + to_seconds(pick(visit, 400000000));
    CREATE MACRO iso(t, zone) AS strftime(t, '%Y-%m-%dT%H:%M:%S') || zone;
    CREATE MACRO loinc(n) AS (1000 + n) || '-' || n % 10;
    CREATE VIEW patients AS SELECT range p, DATE '1930-01-01' + pick(p, 28000)::INT born FROM range({PATIENTS});
    CREATE VIEW visits AS SELECT range v, v // 10 p, began(v) t, t + INTERVAL 2 DAY ended, v % 10 = 0 stay,
        pick(v // 3, 200) org FROM range({PATIENTS * 10});
    CREATE MACRO labs(first, last) AS TABLE SELECT range l, l // 9 v, l // 90 p, began(l // 9) + to_minutes(l % 9) t,
        pick(l, 10000) * pick(-l, 10000) // 10000 test, pick(l + 1, 2000) / 10 amount FROM range(first, last);
""")


def write(name, select, options="header"):
    """A name with %d stands for parts, each with a share of the lab results."""
    (FOLDER / name).parent.mkdir(exist_ok=True)
    labs = PATIENTS * 90
    step = PART_ROWS if "%d" in name else labs
    for first in range(0, labs, step):
        source = select.replace("FROM labs", f"FROM labs({first}, {min(labs, first + step)})")
        file = FOLDER / name.replace("%d", str(first // step))
        jobs.append(writers.submit(db.cursor().sql, f"COPY ({source}) TO '{file}' ({options})"))


def omop(ending, options, parts):
    tables = {
        "concept": """SELECT 3000000 + range concept_id, 'test ' || range concept_name, 'LOINC' vocabulary_id,
            loinc(range) concept_code
            FROM range(10000) UNION ALL VALUES (8645, 'unit per liter', 'UCUM', 'U/L'), (9201, 'Inpatient', 'Visit',
            'IP'),
            (9202, 'Outpatient', 'Visit', 'OP')""",
        "person": """SELECT p person_id, 8507 + p % 2 * 25 gender_concept_id, year(born) year_of_birth,
            month(born) month_of_birth,
            day(born) day_of_birth FROM patients""",
        "visit_occurrence": """SELECT v visit_occurrence_id, p person_id, if(stay, 9201, 9202) visit_concept_id,
            t::DATE visit_start_date,
            t visit_start_datetime, ended::DATE visit_end_date, ended visit_end_datetime, 32817 visit_type_concept_id,
            org + 1 care_site_id FROM visits""",
        "measurement": """SELECT l measurement_id, p person_id, 3000000 + test measurement_concept_id,
            t::DATE measurement_date,
            t measurement_datetime, t::TIME::VARCHAR measurement_time, 32817 measurement_type_concept_id,
            0 operator_concept_id,
            amount value_as_number, 0 value_as_concept_id, 8645 unit_concept_id, 7.0 range_low, 56.0 range_high,
            v % 5000 provider_id,
            v visit_occurrence_id, NULL::BIGINT visit_detail_id, loinc(test) measurement_source_value,
            3000000 + test measurement_source_concept_id, 'U/L' unit_source_value,
            amount::VARCHAR value_source_value FROM labs""",
    }
    for name, select in tables.items():
        write(name + (parts if name == "measurement" else "") + ending, select, options)


def synthea():
    write(
        "patients.csv",
        "SELECT guid('p', p) Id, born BIRTHDATE, NULL DEATHDATE, if(p % 2, 'F', 'M') GENDER FROM patients",
    )
    write(
        "encounters.csv.gz",
        """SELECT guid('v', v) Id, iso(t, 'Z') "START", iso(ended, 'Z') STOP, guid('p', p) PATIENT,
        guid('o', org) ORGANIZATION, guid('d', org) PROVIDER, if(stay, 'inpatient', 'ambulatory') ENCOUNTERCLASS,
        185345009 CODE,
        'Encounter for symptom' DESCRIPTION, 77.49 BASE_ENCOUNTER_COST FROM visits""",
        GZIP,
    )
    write(
        "observations/%d.csv.gz",
        """SELECT iso(t, 'Z') "DATE", guid('p', p) PATIENT, guid('v', v) ENCOUNTER, 'laboratory' CATEGORY,
        loinc(test) CODE, 'Analyte ' || test || ' in Serum or Plasma' DESCRIPTION, amount "VALUE", 'U/L' UNITS,
        'numeric' "TYPE"
        FROM labs""",
        GZIP,
    )


def fhir():
    def export(kind, source, fields):
        name = kind + (".%d" if source == "labs" else "") + ".ndjson.gz"
        write(name, f"SELECT '{kind}' resourceType, {fields} FROM {source}", f"format json, {GZIP}")

    subject = "{reference: 'Patient/' || guid('p', p)} subject"
    export("Patient", "patients", "guid('p', p) id, if(p % 2, 'female', 'male') gender, born birthDate")
    export(
        "Encounter",
        "visits",
        f"""guid('v', v) id, 'finished' status,
        {{system: 'http://terminology.hl7.org/CodeSystem/v3-ActCode', code: if(stay, 'IMP', 'AMB')}} "class",
        [{{coding: [{{system: 'http://snomed.info/sct', code: '185345009',
        display: 'Encounter for symptom'}}]}}] "type", {subject},
        {{start: iso(t, '-05:00'), "end": iso(ended, '-05:00')}} period,
        {{reference: 'Organization/' || org}} serviceProvider""",
    )
    export(
        "Observation",
        "labs",
        f"""l::VARCHAR id, 'final' status,
        [{{coding: [{{system: 'http://terminology.hl7.org/CodeSystem/observation-category',
        code: 'laboratory'}}]}}] category,
        {{coding: [{{system: 'http://loinc.org', code: loinc(test), display: 'Analyte in Serum or Plasma'}}]}} code,
        {subject},
        {{reference: 'Encounter/' || guid('v', v)}} encounter, iso(t, '-05:00') effectiveDateTime,
        {{value: amount, unit: 'U/L', system: 'http://unitsofmeasure.org', code: 'U/L'}} valueQuantity""",
    )


def meds():
    write(
        "data/0.parquet",
        """SELECT p subject_id, born::TIMESTAMP "time", 'MEDS_BIRTH' code, NULL::FLOAT numeric_value FROM patients
        UNION ALL SELECT p, t, if(stay, 'HOSPITAL_ADMISSION', 'VISIT//OP'), NULL FROM visits
        UNION ALL SELECT p, t, 'LOINC//' || loinc(test), amount::FLOAT FROM labs ORDER BY 1, 2""",
        "format parquet",
    )


def vocabulary():
    """The first 10,000 concepts are the lab tests. Concept n's ancestors are n/4, n/16 and so on to the root."""
    words = WORDS.split()
    name = " || ' ' || ".join(f"{words}[1 + pick(range * 8 + {word}, {len(words)})]" for word in range(6))
    athena = "delimiter '\t', quote '', header"
    write(
        "CONCEPT.csv",
        f"""SELECT 3000000 + range concept_id, {name} concept_name, 'Condition' domain_id,
        if(range < 10000, 'LOINC', ['SNOMED', 'RxNorm Extension', 'NDC'][1 + range % 3]) vocabulary_id,
        'Clinical Finding' concept_class_id,
        'S' standard_concept, if(range < 10000, loinc(range), (range * 7919 % 1000000007)::VARCHAR) concept_code,
        19700101 valid_start_date, 20991231 valid_end_date, NULL invalid_reason FROM range({ROWS})""",
        athena,
    )
    write(
        "CONCEPT_ANCESTOR.csv",
        f"""SELECT 3000000 + (n >> 2 * up) ancestor_concept_id, 3000000 + n descendant_concept_id,
        up min_levels_of_separation, up max_levels_of_separation FROM range({ROWS}) a(n), range(13) b(up)
        WHERE up = 0 OR n >> 2 * (up - 1) > 0 ORDER BY hash(n, up)""",
        athena,
    )


FOLDER.mkdir(parents=True)
{
    "omop-csv": lambda: omop(".csv.gz", GZIP, parts="/%d"),
    "omop-parquet": lambda: omop(".parquet", "format parquet", parts=""),
    "synthea": synthea,
    "fhir": fhir,
    "meds": meds,
    "vocabulary": vocabulary,
}[FORMAT]()
for job in jobs:
    job.result()
