package logical

import (
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// The names of the commands of the replication protocol.
const (
	IdentifySystem   = "IDENTIFY_SYSTEM"
	CreateSlot       = "CREATE_REPLICATION_SLOT"
	DropSlot         = "DROP_REPLICATION_SLOT"
	StartReplication = "START_REPLICATION"
)

// The values of Command.Snapshot.
const (
	ExportSnapshot = "export"
	UseSnapshot    = "use"
	NoSnapshot     = "nothing"
)

// Command is a command of the replication protocol.
type Command struct {
	Name, Slot string
	// Plugin, Snapshot and IsTemporary belong to CreateSlot, Waits to DropSlot, and the rest to StartReplication.
	Plugin, Snapshot   string
	IsTemporary, Waits bool
	Start              LSN
	Options            Options
}

// Options are those of an output plugin. One without a value is "true".
type Options map[string]string

func (o Options) add(name, value string) {
	if _, isRepeated := o[name]; isRepeated {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "conflicting or redundant options"))
	}
	o[name] = value
}

func parseFlag(name, value string) bool {
	flag, isValid := types.ParseBool(value)
	if !isValid {
		pgerror.Raise(pgerror.New(pgerrcode.InvalidParameterValue, `could not parse value "%s" for parameter "%s"`, value, name))
	}
	return flag
}

var (
	commandPattern = regexp.MustCompile(`^\s*(IDENTIFY_SYSTEM|(?:CREATE|DROP|READ|ALTER)_REPLICATION_SLOT|START_REPLICATION|` +
		`BASE_BACKUP|TIMELINE_HISTORY)\b`)
	tokenPattern = regexp.MustCompile(`^\s*("(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s"'(),;]+|\S)`)
)

// IsCommand reports whether a replication connection must pass text to ParseCommand instead of running it as SQL.
func IsCommand(text string) bool { return commandPattern.MatchString(text) }

// commandParser raises its errors. As in PostgreSQL, keywords are upper case.
type commandParser struct{ rest string }

func (p *commandParser) peekToken() string {
	if match := tokenPattern.FindStringSubmatch(p.rest); match != nil {
		return match[1]
	}
	return ""
}

func (p *commandParser) takeToken() string {
	token := p.peekToken()
	_, p.rest, _ = strings.Cut(p.rest, token)
	return token
}

func (p *commandParser) acceptToken(token string) bool {
	return p.peekToken() == token && p.takeToken() != ""
}

func (p *commandParser) requireSyntax(isValid bool) {
	if !isValid {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "syntax error in replication command"))
	}
}

func (p *commandParser) takeIdentifier() string {
	token := p.takeToken()
	p.requireSyntax(token != "" && token != `"` && !strings.ContainsAny(token[:1], "'(),;"))
	return types.ParseIdentifier(token)
}

func (p *commandParser) takeOptions() Options {
	options := Options{}
	if !p.acceptToken("(") {
		return options
	}
	for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
		name, value := p.takeIdentifier(), "true"
		if next := p.peekToken(); len(next) > 1 && next[0] == '\'' {
			value = strings.ReplaceAll(p.takeToken()[1:len(next)-1], "''", "'")
		} else if next != "," && next != ")" {
			value = p.takeIdentifier()
		}
		options.add(name, value)
	}
	p.requireSyntax(p.acceptToken(")"))
	return options
}

func (p *commandParser) requireLogical() {
	if !p.acceptToken("LOGICAL") {
		p.requireSyntax(p.peekToken() == "PHYSICAL" || strings.Contains(p.peekToken(), "/"))
		pgerror.Raise(ErrPhysicalReplication)
	}
}

// ErrPhysicalReplication is the error for a physical connection, slot or command.
var ErrPhysicalReplication = pgerror.Unsupported("physical replication")

// ParseCommand parses a text for which IsCommand holds.
func ParseCommand(text string) (command Command, err error) {
	defer pgerror.RecoverRaised(&err)
	p := commandParser{text}
	switch command.Name = p.takeToken(); command.Name {
	case IdentifySystem:
	case CreateSlot:
		command.Slot, command.IsTemporary = p.takeIdentifier(), p.acceptToken("TEMPORARY")
		p.requireLogical()
		command.Plugin = p.takeIdentifier()
		command.Snapshot = p.takeSnapshotAction()
	case DropSlot:
		command.Slot, command.Waits = p.takeIdentifier(), p.acceptToken("WAIT")
	case StartReplication:
		if p.acceptToken("SLOT") {
			command.Slot = p.takeIdentifier()
		}
		p.requireLogical()
		start, err := types.ParseText(nil, types.LSN, p.takeToken())
		p.requireSyntax(err == nil && command.Slot != "")
		command.Start, command.Options = LSN(start.LSN()), p.takeOptions()
	default:
		return command, pgerror.Unsupported("the replication command %s", command.Name)
	}
	p.acceptToken(";")
	p.requireSyntax(p.peekToken() == "")
	return command, nil
}

// legacySlotOptions are the keywords of servers before PostgreSQL 15.
var legacySlotOptions = map[string][2]string{
	"EXPORT_SNAPSHOT": {"snapshot", ExportSnapshot}, "NOEXPORT_SNAPSHOT": {"snapshot", NoSnapshot},
	"USE_SNAPSHOT": {"snapshot", UseSnapshot}, "TWO_PHASE": {"two_phase", "true"},
}

func (p *commandParser) takeSnapshotAction() string {
	options, action := p.takeOptions(), ExportSnapshot
	for legacySlotOptions[p.peekToken()][0] != "" {
		option := legacySlotOptions[p.takeToken()]
		options.add(option[0], option[1])
	}
	for name, value := range options {
		switch {
		case name == "snapshot" && (value == ExportSnapshot || value == UseSnapshot || value == NoSnapshot):
			action = value
		case name != "two_phase":
			pgerror.Raise(pgerror.New(pgerrcode.InvalidParameterValue,
				`unrecognized option "%s" or value "%s" of %s`, name, value, CreateSlot))
		case parseFlag(name, value):
			pgerror.Raise(ErrTwoPhase)
		}
	}
	return action
}

// ErrTwoPhase is the error for the option two_phase.
var ErrTwoPhase = pgerror.Unsupported("decoding of two-phase commits")
