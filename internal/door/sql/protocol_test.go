package sqldoor

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var conversations = flag.Int("conversations", 60, "random conversations to compare with PostgreSQL's")

// TestProtocol holds each conversation of testdata/protocol.txt with the door
// and with PostgreSQL, and compares every message that comes back.
func TestProtocol(t *testing.T) {
	text, err := os.ReadFile("testdata/protocol.txt")
	require.NoError(t, err)
	door := startDoor(t, Config{PoolSize: 2})
	for script := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		lines := strings.Split(script, "\n")
		t.Run(strings.TrimPrefix(lines[0], "# "), func(t *testing.T) {
			onMainAndFork(t, func(t *testing.T, pick func() branch.ID) { compare(t, door.url(pick()), lines[1:]) })
		})
	}
}

func TestRandomConversations(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 2})
	onMainAndFork(t, func(t *testing.T, pick func() branch.ID) {
		for seed := range *conversations {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				compare(t, door.url(pick()), randomConversation(rand.New(rand.NewPCG(uint64(seed), 0))))
			})
		}
	})
}

func randomConversation(r *rand.Rand) (lines []string) {
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	statement := func() string {
		id := r.IntN(6)
		return one("BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "", "SELECT 1/0", "SELEC",
			"SELECT * FROM t ORDER BY id", "SELECT * FROM t ORDER BY id", "SET datestyle = German", "RESET datestyle",
			"SET LOCAL work_mem = 999", "SHOW work_mem", "SELECT date '2020-01-02'",
			one("LISTEN x", "LISTEN y", "UNLISTEN x", "UNLISTEN *"), one("NOTIFY x", "NOTIFY y, 'why'"),
			fmt.Sprintf("INSERT INTO t VALUES (%d, 'new') RETURNING id", id), fmt.Sprintf("DELETE FROM t WHERE id = %d", id))
	}
	for range 25 {
		if r.IntN(2) == 0 {
			lines = append(lines, "Query "+statement()+one("", "", ";"+statement(), ";"+statement()+";"+statement()))
			continue
		}
		for range 1 + r.IntN(3) {
			name, portal := one("-", "-", "a", "b"), one("-", "-", "-", "p")
			if r.IntN(4) > 0 {
				lines = append(lines, "Close S "+name, "Parse "+name+" "+statement())
			}
			if r.IntN(4) == 0 {
				lines = append(lines, "Describe S "+name)
			}
			lines = append(lines, "Bind "+portal+" "+name, one("Describe P "+portal, "Describe P "+portal, "Flush"), "Execute "+portal+one(" 0", " 0", " 2"))
		}
		lines = append(lines, "Sync")
	}
	return lines
}

func compare(t *testing.T, url string, lines []string) {
	lines = append(lines, "Query ROLLBACK", "Query SELECT * FROM t ORDER BY id",
		"Query DELETE FROM t; INSERT INTO t VALUES (1, 'one'), (2, 'two'), (3, 'three')")
	want := converse(t, plain.URL(), lines)
	if got := converse(t, url, lines); got != want {
		same := 0
		for same < min(len(want), len(got)) && want[same] == got[same] {
			same++
		}
		t.Errorf("...%s\nPostgreSQL goes on: %.100s\nthe door goes on: %.100s", want[max(0, same-700):same], want[same:], got[same:])
	}
}

// converse sends a message for each line, and reads the replies after each Query and Sync.
func converse(t *testing.T, url string, lines []string) string {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	require.NoError(t, conn.Conn().SetDeadline(time.Now().Add(time.Minute)))
	var transcript strings.Builder
	parameters := map[string]string{"DateStyle": conn.ParameterStatus("DateStyle")}
	for _, line := range lines {
		fmt.Fprintln(&transcript, ">", line)
		message := frontendMessage(line)
		conn.Frontend().Send(message)
		switch message.(type) {
		case *pgproto3.Query, *pgproto3.Sync, *pgproto3.CopyDone, *pgproto3.CopyFail:
			require.NoError(t, conn.Frontend().Flush())
		default:
			continue
		}
		replies, err := readReplies(conn.Frontend(), parameters)
		transcript.WriteString(replies)
		require.NoError(t, err, transcript.String())
	}
	return transcript.String()
}

// readReplies reads until the server waits. It evens out what the protocol
// leaves open: when asynchronous messages come, and how far a statement gets before it fails.
func readReplies(frontend *pgproto3.Frontend, parameters map[string]string) (string, error) {
	var replies, progress, async string
	for {
		reply, err := frontend.Receive()
		switch m := reply.(type) {
		case nil:
			return replies, err
		case *pgproto3.ParameterStatus:
			parameters[m.Name] = m.Value
		case *pgproto3.NotificationResponse:
			async += spell(reply)
		case *pgproto3.NoticeResponse:
			if m.Code != sqlstate.NoTransaction { // a pipeline in a branch may be a transaction block
				async += spell(reply)
			}
		case *pgproto3.ParseComplete, *pgproto3.BindComplete, *pgproto3.RowDescription, *pgproto3.ParameterDescription, *pgproto3.NoData:
			progress += spell(reply)
		case *pgproto3.ErrorResponse:
			replies, progress = replies+spell(reply), ""
		case *pgproto3.ReadyForQuery, *pgproto3.CopyInResponse:
			return fmt.Sprint(replies, progress, async, spell(reply), parameters, "\n"), nil
		default:
			replies, progress = replies+progress+spell(reply), ""
		}
	}
}

// frontendMessage reads a line of a conversation, in which "-" is the unnamed statement or portal.
func frontendMessage(line string) pgproto3.FrontendMessage {
	kind, rest, _ := strings.Cut(line, " ")
	words := strings.Fields(rest)
	name := func(i int) string { return strings.TrimPrefix(words[i], "-") }
	switch kind {
	case "Query":
		return &pgproto3.Query{String: rest}
	case "Parse":
		return &pgproto3.Parse{Name: name(0), Query: strings.Join(words[1:], " ")}
	case "Bind":
		bind := &pgproto3.Bind{DestinationPortal: name(0), PreparedStatement: name(1)}
		for _, value := range words[2:] {
			bind.Parameters = append(bind.Parameters, []byte(value))
		}
		return bind
	case "Describe":
		return &pgproto3.Describe{ObjectType: words[0][0], Name: name(1)}
	case "Close":
		return &pgproto3.Close{ObjectType: words[0][0], Name: name(1)}
	case "Execute":
		return &pgproto3.Execute{Portal: name(0), MaxRows: uint32(must(strconv.Atoi(words[1])))}
	case "CopyData":
		return &pgproto3.CopyData{Data: []byte(strings.Join(words, "\t") + "\n")}
	default:
		return map[string]pgproto3.FrontendMessage{
			"Sync": &pgproto3.Sync{}, "Flush": &pgproto3.Flush{}, "CopyDone": &pgproto3.CopyDone{}, "CopyFail": &pgproto3.CopyFail{},
		}[kind]
	}
}

func spell(message pgproto3.BackendMessage) string {
	switch m := message.(type) {
	case *pgproto3.ErrorResponse:
		return fmt.Sprintln("Error", m.Code, m.Position)
	case *pgproto3.NoticeResponse:
		return fmt.Sprintln("Notice", m.Code)
	case *pgproto3.NotificationResponse:
		return fmt.Sprintln("Notification", m.Channel, m.Payload)
	case *pgproto3.RowDescription:
		for i := range m.Fields {
			m.Fields[i].TableOID, m.Fields[i].TableAttributeNumber = 0, 0
		}
	}
	return fmt.Sprintf("%T %q\n", message, must(message.Encode(nil))[5:])
}

// TestDamagedLogins changes a byte of a login, and checks that it neither succeeds nor stops the next.
func TestDamagedLogins(t *testing.T) {
	door, id := startDoor(t, Config{}), fork(t)
	for seed := range 5 * *conversations {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		var stream []byte
		for _, message := range []pgproto3.FrontendMessage{
			&pgproto3.SSLRequest{},
			&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": id.User()}},
			&pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: []byte("n,,n=,r=nonce")},
			&pgproto3.SASLResponse{Data: []byte("c=biws,r=nonce,p=AAAA")},
		} {
			stream = must(message.Encode(stream))
		}
		stream[r.IntN(len(stream))] = byte(r.Uint32())
		socket := must(net.Dial("tcp", door.address)).(*net.TCPConn)
		must(socket.Write(stream))
		_ = socket.CloseWrite()
		answer, _ := io.ReadAll(socket)
		require.NotContains(t, string(answer), string(must(new(pgproto3.AuthenticationOk).Encode(nil))), seed)
		require.NoError(t, socket.Close())
	}
	require.Equal(t, 1, value[int](t, door.connect(t, id), "SELECT 1"))
}

// TestDamagedMessages cuts or changes messages, and checks that the next client is served.
func TestDamagedMessages(t *testing.T) {
	door, id := startDoor(t, Config{PoolSize: 1}), fork(t)
	other := door.connect(t, fork(t))
	lines := []string{"Query BEGIN", "Parse a SELECT note FROM t WHERE id = $1", "Describe S a", "Bind p a 1", "Describe P p", "Execute p 1", "Close P p", "Sync"}
	for seed := range *conversations {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		var stream []byte
		for _, line := range lines {
			message := must(frontendMessage(line).Encode(nil))
			if body := message[5:]; len(body) > 0 && r.IntN(4) == 0 {
				body[r.IntN(len(body))] = byte(r.Uint32())
				message = wire.Append(nil, message[0], body[:len(body)-r.IntN(2)*r.IntN(len(body))])
			}
			stream = append(stream, message...)
		}
		socket := must(door.connect(t, id).PgConn().Hijack()).Conn
		must(socket.Write(wire.Append(stream, 'X', nil)))
		_, _ = io.Copy(io.Discard, socket)
		require.NoError(t, socket.Close())
		require.Equal(t, "one", value[string](t, other, "SELECT note FROM t WHERE id = $1", 1), seed)
	}
}
