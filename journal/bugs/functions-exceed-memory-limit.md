# Functions were checked only after they allocated

**Symptom.** Found by a model testing memory limits.
12 `string_to_array` calls on 60 MB reached 4.3 GB under `GOMEMLIMIT=1500MiB`.

**Cause.** Only five string functions checked the heap before they returned.

**Fix.** A call or cast with large arguments reserves an estimate: two copies of them if the result has a variable size, and the tree of any JSON. A single factor
that also covered splitting would refuse harmless calls. So functions whose result can be many times their input grow it through `memory.Grow`:
splits, matches, `array_fill`, subscript assignment, array input, `format`, joins and `regexp_replace`. `split_part` no longer builds all parts.

**Test.** `TestFunctionIsRefusedBeforeItExceedsTheMemoryLimit`.
