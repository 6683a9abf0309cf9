# The note on events after today ended with one patient's date

- **Found by** a model reading the code for what a `counts` token can learn. It was not seen on a cluster, since that takes days.
- **Cause.** A site listed the first 21 patients that it met with such an event, and a site with no writes is never listed again. A `counts` token lost the note once the earliest of their dates had come, though hundreds of patients might still have later ones. Other tokens lost it after the latest of the 21, though a 22nd patient might have a row dated in 2204.
- **Fix.** The site lists the 21 patients with the latest dates. So the note lasts for other tokens while anyone has such an event, and for a `counts` token while those 21 do.
- **What is left.** The day on which a `counts` token loses the note is still the date of one patient, who is not named. Every threshold is crossed by one patient.
- **Test.** `FutureDaysTest`.
