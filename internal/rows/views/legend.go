package views

import (
	"encoding/hex"
	"encoding/json"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A Legend gives the user's names for generated objects, so that a stack or a type can be shown as
// PostgreSQL would show it. Its keys are the number in the name of a relation, the whole name of a type that a
// branch made, the first word of a hidden name, and "#" with the tag in the schema of a function's copy, which stands for a qualifier.
type Legend map[string]string

// The parts of a stack, in the syntax that Go's and PostgreSQL's regular expressions share.
var (
	frameStart       = lazy.Compile(`(?:PL/pgSQL|SQL) (?:function|statement|expression|assignment) |COPY |(?:unnamed )?portal |parallel worker`)
	ownFunction      = lazy.Compile(`^PL/pgSQL function (?:tine_run|tine|tine_rows|tine_g_[0-9a-f]+_[0-9a-f]+)\.`)
	copiedFunction   = lazy.Compile(`^PL/pgSQL function tine_g_[0-9a-f]+_[0-9a-f]+_([0-9a-f]{6})[0-9a-f]+\.`)
	triggerArguments = lazy.Compile(`\([^(]*,text,name,text,text,oid,name,name,name,integer,text\[\]\)`)
	generatedType    = lazy.Compile(`(tine_\w+\.(?:"[^"]*"|\w+))`)
	generatedWriter  = lazy.Compile(`"((?:writer|rows|probed|steered|echo|instead|view)\d+(?:_[0-9a-f]{12})?)"`)
	generatedSchema  = lazy.Compile(`(?:tine_g_\w+|tine_a_\w+|tine_was_\w+|tine_run)\.`)
	qualifier        = lazy.Compile(`^(?:"[^"]*"|\w+)\.`)
	relationNumber   = lazy.Compile(`^tine_g_\w+\.[a-z_]+(\d+)`)
	quotation        = lazy.Compile(`^(?:PL/pgSQL assignment "[^=]*= |(?:PL/pgSQL|SQL) (?:statement|expression) ")`)
	original         = lazy.Compile(`/\*tine ([0-9a-f]*)\*/`)
	foreignFrame     = lazy.Compile(`tine_|^while |^parallel worker|^portal |^SQL function ".*" during`)
)

// frames splits a context, in which a quoted statement may take several lines.
func frames(stack string) (found []string) {
	for line := range strings.SplitSeq(stack, "\n") {
		if at := frameStart.FindStringIndex(line); found == nil || at != nil && at[0] == 0 {
			found = append(found, line)
		} else {
			found[len(found)-1] += "\n" + line
		}
	}
	return found
}

// ClientFrames keeps the frames of a context that are about the user's own code, in the user's own words.
// It asks for the legend only if it needs one. sql/legend.sql does the same inside the server.
func ClientFrames(stack string, legend func() Legend) string {
	var kept []string
	all := frames(stack)
	for i, frame := range all {
		copied, quoted, source := copiedFunction.FindStringSubmatch(frame), quotation.FindString(frame), original.FindStringSubmatch(frame)
		switch {
		case ownFunction.MatchString(frame), quoted != "" && i+1 < len(all) && ownFunction.MatchString(all[i+1]):
		case copied != nil:
			rest := triggerArguments.ReplaceAllString(frame[len(copied[0]):], "()")
			kept = append(kept, "PL/pgSQL function "+legend()["#"+copied[1]]+Unhide(generatedType.ReplaceAllStringFunc(rest, legend().name), legend))
		case quoted != "" && source != nil:
			text, _ := hex.DecodeString(source[1])
			kept = append(kept, quoted+string(text)+`"`)
		case !foreignFrame.MatchString(Unhide(frame, legend)):
			kept = append(kept, Unhide(frame, legend))
		}
	}
	return strings.Join(kept, "\n")
}

// ClientMessage is ClientFrames for the message of an error.
func ClientMessage(message string, legend func() Legend) string {
	message = generatedType.ReplaceAllStringFunc(message, func(generated string) string { return legend().name(generated) })
	message = generatedWriter.ReplaceAllStringFunc(message, func(quoted string) string {
		generated := Prefix + "0." + strings.Trim(quoted, `"`)
		return `"` + strings.Trim(qualifier.ReplaceAllString(legend().name(generated), ""), `"`) + `"`
	})
	return generatedSchema.ReplaceAllString(Unhide(message, legend), "")
}

// Unhide is schema.Unhide with a legend.
func Unhide(text string, legend func() Legend) string {
	return schema.Unhide(text, func() map[string]string { return legend() })
}

func (l Legend) name(generated string) string {
	key := generated
	if number := relationNumber.FindStringSubmatch(generated); number != nil {
		key = number[1]
	}
	if name, ok := l[key]; ok {
		return name
	}
	return generated
}

// Legend returns the schema that has the functions client_frames, client_type, client_unhide and sqlerrm.
func (b *Builder) Legend(legend func() Legend) string {
	b.Require(schema.Name{Schema: b.Name, Name: "client_frames"}, func() string {
		encoded, _ := json.Marshal(legend()) // of strings
		return render("legend.sql", map[string]string{
			"Schema": b.Name, "Legend": string(encoded), "Start": frameStart.String(), "OwnFunction": ownFunction.String(),
			"Copy": copiedFunction.String(), "TriggerArguments": triggerArguments.String(), "Type": generatedType.String(),
			"Quotation": quotation.String(), "Original": original.String(), "Foreign": foreignFrame.String(),
			"Writer": generatedWriter.String(), "Generated": generatedSchema.String(), "Qualifier": qualifier.String(), "Prefix": Prefix,
		})
	})
	return b.Name
}
