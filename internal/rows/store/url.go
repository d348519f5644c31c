package rowstore

import (
	"maps"
	"strings"
)

// needless reports whether an option of libpq's, which pgx lacks, changes neither where a connection leads nor how safe it is.
// The server refuses the others by name.
func needless(name, value string) bool {
	switch name {
	case "keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "fallback_application_name", "sslcompression":
		return true
	case "gssencmode":
		return value == "disable" || value == "prefer"
	case "ssl_min_protocol_version": // Go's own least is 1.2
		return value == "TLSv1" || value == "TLSv1.1" || value == "TLSv1.2"
	}
	return false
}

// settle turns what pgx did not know in a database's URL into the settings of Tine's own connections.
func settle(params map[string]string) {
	maps.DeleteFunc(params, needless)
	for own := range settings { // the server ignores case, and would take whichever spelling came last
		maps.DeleteFunc(params, func(name, _ string) bool { return strings.EqualFold(name, own) })
	}
	maps.Copy(params, settings)
}
