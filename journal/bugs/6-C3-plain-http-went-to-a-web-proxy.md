# Raw rows and tokens went to a web proxy in the clear (C3)

**Found by** a tester (a model) of the clients.

**How it showed.** With `HTTP_PROXY` set, Python's `Intake` posted payroll's cells and token for `http://127.0.0.1` to the proxy. Looking for the same mistake, we found that the S3 client did so too, for stores and tables on loopback.

**Cause.** Both libraries take proxies from the environment, also for loopback.

**Fix.** Neither has a switch for that, but each ignores the environment once it is given a proxy. So for plain HTTP each gets one that does not apply, and that names the server itself in case it ever did. HTTPS may still be tunnelled.

**Test.** `test_plain_http_never_goes_through_a_web_proxy` and `an_s3_server_on_loopback_is_not_called_through_a_web_proxy`.

**Cost.** None.
