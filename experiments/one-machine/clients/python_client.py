"""Times the Python client for sizes.py: python_client.py URL QUERY COUNT."""

import sys
import time

import halvern

network, query, count = halvern.Gateway(sys.argv[1]), sys.argv[2], int(sys.argv[3])
calls = {
    "count": lambda: network.count(query).count,
    "count, breakdown": lambda: network.count(query, breakdown=True).count,
    "cohort": lambda: len(network.cohort(query)),
    "cohort, OMOP": lambda: len(network.cohort(query, format="omop")),
}
for name, call in calls.items():
    call()
    start = time.perf_counter()
    is_right = call() == count
    print(f"Python {name}\t{time.perf_counter() - start:.3f}", *([] if is_right else ["WRONG"]))
