# A double free at exit

About one `coreset run` in 400 aborted with "double free or corruption" after it had written correct output. The core file
showed OpenSSL's exit handler freeing per-thread state while a TBB worker that had made API calls was ending and freeing the
same state. Sanitizer runs were too few to hit it.

`OPENSSL_INIT_NO_ATEXIT` from a static initializer did nothing: a breakpoint showed that the handler still ran, so a shared
library registers it earlier. Both programs now flush and call `quick_exit`, and the breakpoint is no longer reached. The price
is that LeakSanitizer's check at exit no longer covers the two programs; it still covers the test programs.
