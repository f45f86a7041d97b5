package clusterversion

import (
	"fmt"
	"os"
	"sync"
)

// Next is the version of the next release in TestRollingUpgrade. It is far above that of any real one.
const Next Version = 100

func init() { Supported.Latest = Next }

var reportedFormats sync.Map

// ReportUse writes the first use of a format of Next to the node's log.
func ReportUse(format string) {
	if _, isReported := reportedFormats.LoadOrStore(format, nil); !isReported {
		fmt.Fprintln(os.Stderr, "received the next release's", format)
	}
}
