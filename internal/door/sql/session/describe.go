package session

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errSpelledBinary = sqlstate.Hinted(sqlstate.Errorf(sqlstate.Unsupported, "a regclass or the like in binary format is not supported in a branch"),
	"Cast it to oid or text.")

// describe makes a RowDescription speak of the client's statement. It may overwrite it.
// It returns the message's type, which is NoData if all the results are hidden ones.
func describe(description []byte, plan *rewrite.Statement) (byte, []byte) {
	if plan.Mute {
		return 'n', nil
	}
	if plan.Hidden > 0 {
		description = wire.CutDescription(description, plan.Hidden)
	}
	fields := wire.Fields{Rest: description}
	if fields.Int16() == len(plan.Origins) {
		for _, origin := range plan.Origins {
			fields.String()
			field := fields.Bytes(18)
			binary.BigEndian.PutUint32(field, origin.Table)
			binary.BigEndian.PutUint16(field[4:], origin.Column)
		}
	}
	if plan.Spelled != nil {
		return 'T', describeSpelled(description, plan.Spelled)
	}
	return 'T', description
}

// describeSpelled gives columns that the plan has turned into text their own types again.
func describeSpelled(description []byte, types []uint32) []byte {
	var row pgproto3.RowDescription
	if row.Decode(description) != nil || len(row.Fields) != len(types) {
		return description
	}
	for i := range row.Fields {
		switch field := &row.Fields[i]; {
		case types[i] == 0:
		case field.DataTypeOID == pgtype.TextOID:
			field.DataTypeOID, field.DataTypeSize = types[i], 4
		case field.DataTypeOID == pgtype.TextArrayOID:
			field.DataTypeOID = types[i]
		}
	}
	message, _ := row.Encode(nil)
	return message[5:]
}

func wantsSpelledBinary(values wire.Values, types []uint32) bool {
	for column, spelled := range types {
		if spelled != 0 && values.WantsBinary(column) {
			return true
		}
	}
	return false
}
