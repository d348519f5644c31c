# Ancestry by key

The rule is in `internal/branch/ancestry`, with its argument, scenarios and model. No store uses it yet.
