package global

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/replica"
)

const kindNext replica.CommandKind = 200

// nextCommand is part of every entry of the global log once clusterversion.Next is active.
type nextCommand struct{ text string }

func (*nextCommand) GetKind() replica.CommandKind { return kindNext }
func (m *nextCommand) Code(c *codec.Codec)        { codec.String(c, &m.text) }
func (m *nextCommand) apply()                     { clusterversion.ReportUse(m.text) }

func (m *Machine) maybeAppendNextCommand() {
	if m.getTopology().IsVersionActive(clusterversion.Next) {
		m.AppendCommand(&nextCommand{"log command"})
	}
}
