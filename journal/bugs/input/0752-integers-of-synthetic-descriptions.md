# Integers of a synthetic description were truncated

**Found by.** a fuzzer of the description

**Symptom.** `1.5`, `-1` and `4294967296` were truncated or wrapped, and converting `1e104` was undefined.

**Cause.** The JSON library converts any number to an integer without a check.

**Fix.** Integer members must be unsigned integers in the range of their type.

**Test.** `SyntheticTest.DescriptionWithAnInvalidIntegerIsRefused`.

**Cost.** None.
