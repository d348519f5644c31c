package blob

import "context"

// Open returns the driver that a URL names.
func Open(_ context.Context, location string) (Driver, error) { return OpenDir(location) }
