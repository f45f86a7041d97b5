package calls

import "regionsql/internal/sql/types"

// generateNetwork returns valid input for an inet or a cidr.
func (g *generator) generateNetwork(t types.Type) string {
	if t.OID == types.CIDROID || g.drawOneIn(4) {
		networks := `0.0.0.0/0 10/8 10.0.0.0/7 10.0/16 10.1/16 10.1.2.0/24 10.1.2.128/25 10.1.2.3 255.255.255.255/32 ::/0 ::1
			2001:DB8::/32 2001:db8:0:1::/64 ::ffff:1.2.3.0/120 ::1.2.0.0/112 `
		if t.OID == types.CIDROID {
			networks += "10 128 128.1.2 192.168 224 224.1 225 240 010.001 10/24"
		}
		return g.pickWord(networks)
	}
	if g.drawOneIn(2) {
		return g.pickWord("0.0.0.0 10.1.2.3 10.1.2.200 10.0.0.1 010.1.2.03 127.0.0.1 255.255.255.255") +
			pick(g, "", "", "/0", "/8", "/9", "/24", "/31", "/32")
	}
	return g.pickWord(`:: ::1 ::2 ::1:0 ::ffff:10.1.2.3 ::10.1.2.3 ::ffff:0:0 1:: 1:0:2:3:4:5:6:7 1:0:0:2:0:0:3:4 1:0:0:2:0:0:0:3 2001:db8::1
		2001:DB8:0:1::ff ::8000:0:0:0 ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff`) + pick(g, "", "", "/0", "/32", "/64", "/97", "/128")
}
