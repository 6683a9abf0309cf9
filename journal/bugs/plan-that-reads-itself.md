# A damaged plan overflowed the stack

- **Symptom.** `WireTest` damages requests at random. After a field was added to the plan, one seed made an operator its own operand, and `Blur` recursed until the stack overflowed.
- **Cause.** Every pass relies on operands coming before their operators, and nothing checked that of a plan that came over the network. Only a gateway can send one.
- **Fix.** `PreparedPlan.read` checks the order, and refuses the call.
