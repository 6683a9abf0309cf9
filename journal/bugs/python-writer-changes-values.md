# The Python writer widened 32-bit values, and saved NaT as text

- **Found by** two models testing 0.6.0.
- **How it showed.** A `float32` of 5.7 was saved as 5.699999809265137, so `>= 5.7` missed it where a load of the same frame found it. A missing date among the tags became `revoked=NaT`.
- **Cause.** numpy's `item()` widens the bits. Missing values were dropped only at an event's top level.
- **Fix.** A numpy float is sent as its shortest digits, as the Parquet reader takes it. Tags are cleaned like fields.
- **Limit.** pandas's `to_dict` widens values before the writer sees them, which the manual says.
- **Test.** `test_a_frames_values_are_sent_as_its_file_would_have_them`.
