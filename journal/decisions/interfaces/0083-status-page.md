# Status page

**Problem.** A browser cannot send a bearer token when it navigates, and the token must not appear in a URL.

| Option | Verdict |
|---|---|
| A session cookie | Rejected: it needs a login route and a defense against cross-site requests, and cookies are shared by all ports of a host |
| HTTP basic authentication | Rejected: the browser would then attach the token to cross-site requests too |
| Constant files without a token, and a script that sends the header | Chosen: the API keeps one way to authenticate |

The policy requires Trusted Types and allows no policy, so a later `innerHTML` throws instead of becoming an injection.

The tests drive Chromium through its DevTools pipe in under 100 lines, which avoids a driver and a browser library.

The first layout had one row per link. The assertions passed, but a screenshot showed each name wrapped over four lines,
so the table now has one row per region.
