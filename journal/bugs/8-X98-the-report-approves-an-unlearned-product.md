# X98. The report approved a product that gateways refer

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** A product whose loans were all held out had ordinary approvals in the report, and none at the gateways.

**Cause.** The figures had the customers' alerts, but not the one that a loan's own terms draw.

**Fix.** They ask the heads for it, as a gateway does, under every policy and layer. That also covers a field beyond the trained range. The run warns of a product whose loans are all in the held-out months. Two versions are still compared without this alert, or a launch would fail `max_certified_drop`.

**Test.** `products::products_are_introduced_launched_retired_and_rolled_back`.

**Cost.** `min_certified` now sees those referrals.
