# Recursion through a domain's check overflowed the stack

**Found by** a model that tested 0.4.0.

**How it showed.** A function declared a variable of a domain whose deeply nested check called the function. The node exited with `fatal error: stack overflow`.

**Cause.** The stack of a call was estimated from its plans, and each place that evaluates an expression had to add its plan. The conversion of a variable did not.

**Fix.** Adding it there would leave the next such place open. Every 16th nested call now counts the frames of the real stack, and gets `54001` beyond 500,000.
Calls at a depth that has been checked, and all below a depth of 16, cost one comparison.

**Test.** `TestRecursionThroughADomainCheckIsBounded`.
