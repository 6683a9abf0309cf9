# Java's optimizing compiler can turn a live object into null

- **Found by** one run of CI. The benchmark's brute force threw a `NullPointerException`, on a commit that had passed before. The log was cut off before the line that threw.
- **Wrong guesses.** A race: but the threads share only tables that nobody writes. An unlucky write, since their number depends on the machine's speed: but 44 runs of that brute force, with 50 to 30,000 writes, all passed.
- **Likely cause.** JDK 25.0.3 has JDK-8394840. When `flag ? a : b` chooses between two objects that the compiler has taken apart, and the code then falls back to the interpreter, only the chosen one is rebuilt. `LostObject` shows it in 3 of 3 runs. The reference has many such choices between small records. JDK-8385993 and JDK-8392811 are faults of the same optimization. That this was the failure in CI is not proven.
- **Fix.** Nodes, the command and the tests run with `-XX:-ReduceAllocationMerges`. The product is written in the same style as the reference, so it was as exposed.
- **Cost.** Such objects are allocated, as they were up to JDK 21. It was not measured apart.
- **Test.** `JvmOptionsTest.aNodesCompilerKeepsLiveObjects`. Turn the optimization on again when the oldest supported JDK has all three fixes.
