package logical

import (
	"reflect"
	"testing"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
)

var commandTests = []struct {
	text     string
	expected Command
	code     string
}{
	{text: " IDENTIFY_SYSTEM ;", expected: Command{Name: IdentifySystem}},
	{
		text:     `CREATE_REPLICATION_SLOT "a_1" TEMPORARY LOGICAL PgOutput (SNAPSHOT 'use', TWO_PHASE false)`,
		expected: Command{Name: CreateSlot, Slot: "a_1", Plugin: "pgoutput", IsTemporary: true, Snapshot: UseSnapshot},
	},
	{text: "CREATE_REPLICATION_SLOT a LOGICAL p", expected: Command{Name: CreateSlot, Slot: "a", Plugin: "p", Snapshot: ExportSnapshot}},
	{
		text:     "CREATE_REPLICATION_SLOT a LOGICAL p NOEXPORT_SNAPSHOT",
		expected: Command{Name: CreateSlot, Slot: "a", Plugin: "p", Snapshot: NoSnapshot},
	},
	{text: "DROP_REPLICATION_SLOT a WAIT", expected: Command{Name: DropSlot, Slot: "a", Waits: true}},
	{
		text:     `START_REPLICATION SLOT a LOGICAL 1/A ("names" '"x",''y''', binary)`,
		expected: Command{Name: StartReplication, Slot: "a", Start: 1<<32 | 10, Options: Options{"names": `"x",'y'`, "binary": "true"}},
	},
	{text: "CREATE_REPLICATION_SLOT a PHYSICAL", code: "0A000"},
	{text: "CREATE_REPLICATION_SLOT a LOGICAL p TWO_PHASE", code: "0A000"},
	{text: "CREATE_REPLICATION_SLOT a LOGICAL p (SNAPSHOT 'other')", code: "22023"},
	{text: "CREATE_REPLICATION_SLOT a LOGICAL p USE_SNAPSHOT EXPORT_SNAPSHOT", code: "42601"},
	{text: "START_REPLICATION 0/0", code: "0A000"},
	{text: "START_REPLICATION SLOT a LOGICAL 0/0 (a 'b", code: "42601"},
	{text: "START_REPLICATION SLOT a LOGICAL 1", code: "42601"},
	{text: "BASE_BACKUP", code: "0A000"},
	{text: "DROP_REPLICATION_SLOT", code: "42601"},
}

func TestParseCommand(t *testing.T) {
	for _, test := range commandTests {
		actual, err := ParseCommand(test.text)
		if !IsCommand(test.text) || pgerror.GetCode(err) != test.code || err == nil && !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s gives %+v and the error %v, expected %+v and the code %q", test.text, actual, err, test.expected, test.code)
		}
	}
}

func FuzzParseCommand(f *testing.F) {
	for _, test := range commandTests {
		f.Add(test.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := ParseCommand(text); pgerror.GetCode(err) == "XX000" {
			t.Errorf("%q gives the internal error %v", text, err)
		}
	})
}

func TestPositionPastATransactionSkipsNoOther(t *testing.T) {
	const timestamp = hlc.Timestamp(1_800_000_000e9)
	end := GetEndLSN(timestamp)
	for position, expected := range map[LSN]hlc.Timestamp{getCommitLSN(timestamp): timestamp - 1, end: timestamp, end + 1: timestamp} {
		if actual := position.GetResolved(); actual != expected {
			t.Errorf("%v follows the commits through %d, expected %d", position, actual, expected)
		}
	}
}
