// Package status serves the status page: embedded assets, and the JSON snapshot of the cluster that
// they poll. The server keeps no history; the page derives its charts from successive snapshots.
package status

import (
	"embed"
	"encoding/json"
	"net/http"
	"path"

	"regionsql/internal/health"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/sql"
)

// contentSecurityPolicy forbids other origins, inline code and every DOM function that parses markup.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Config is what a Page needs from its node.
type Config struct {
	Placement *placement.Controller
	Health    *health.Monitor
	Engine    *sql.Engine
	Version   string
}

// Page is a node's source of snapshots. Its callers authenticate the requests.
type Page struct{ Config }

// NewPage returns the page of a node, which from then on also reports to the pages of other nodes.
func NewPage(config Config) *Page {
	p := &Page{config}
	config.Placement.Host.Transport.Handle(protocol.MethodGetStatusReport, p.serveReport)
	return p
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}

// ServeAsset serves the asset that the last element of the path names, or the document for "/".
func ServeAsset(response http.ResponseWriter, request *http.Request) {
	setSecurityHeaders(response.Header())
	http.ServeFileFS(response, request, assets, path.Join("assets", path.Base(request.URL.Path)))
}

// ServeSnapshot serves the Snapshot that the role user may see.
func (p *Page) ServeSnapshot(response http.ResponseWriter, request *http.Request, user string) {
	setSecurityHeaders(response.Header())
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(p.takeSnapshot(request.Context(),
		user)) // It fails only if the client has gone.
}
