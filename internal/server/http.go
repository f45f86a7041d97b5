package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/status"
)

const (
	httpReadTimeout    = 10 * time.Second
	httpIdleTimeout    = 2 * time.Minute
	maxHTTPHeaderBytes = 64 << 10
)

// accessLevel is who may use an HTTP endpoint. Clients authenticate as a SQL role, by HTTP Basic.
type accessLevel int

const (
	// accessMonitor admits any role that can log in, and anyone to an insecure node.
	accessMonitor accessLevel = iota
	// accessRole admits any role that can log in.
	accessRole
	accessSuperuser
)

func (n *instance) serveHTTP(listener net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health/live", func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(response, "live")
	})
	mux.Handle("GET /health/ready", newHealthHandler("ready", n.checkReady))
	mux.Handle("GET /health/leader", newHealthHandler("leader", n.checkLeader))
	mux.Handle("GET /{$}", n.requireAccess(accessRole, status.ServeAsset))
	mux.Handle("GET /assets/{name}", n.requireAccess(accessRole, status.ServeAsset))
	mux.Handle("GET /status.json", n.requireAccess(accessRole, n.serveStatus))
	mux.Handle("GET /metrics",
		n.requireAccess(accessMonitor, promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}).ServeHTTP))
	mux.Handle("GET /debug/pprof/", n.requireAccess(accessSuperuser, pprof.Index))
	mux.Handle("GET /debug/pprof/profile", n.requireAccess(accessSuperuser, pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", n.requireAccess(accessSuperuser, pprof.Trace))
	n.httpServer = &http.Server{
		Handler:     mux,
		ReadTimeout: httpReadTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return n.ctx },
		ErrorLog:    slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug),
	}
	listener = netutil.LimitListener(listener, n.computeDescriptorBudget().httpConnections)
	if _, clientTLS := n.getTLSConfigs(); clientTLS != nil {
		listener = tls.NewListener(listener, clientTLS)
	}
	n.tasks.Go(func() { n.stop(n.httpServer.Serve(listener)) })
}

// newHealthHandler responds with body, or with status 503 if check fails.
func newHealthHandler(body string, check func(context.Context) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, body)
	}
}

func (n *instance) serveStatus(response http.ResponseWriter, request *http.Request) {
	user, _, _ := request.BasicAuth()
	err := n.useLayers(request.Context(), func(ctx context.Context, running *layers) error {
		running.statusPage.ServeSnapshot(response, request.WithContext(ctx), user)
		return nil
	})
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}

func (n *instance) requireAccess(level accessLevel, serve http.HandlerFunc) http.HandlerFunc {
	if level == accessMonitor && n.Certificates == nil {
		return serve
	}
	return func(response http.ResponseWriter, request *http.Request) {
		isSuperuser, err := n.authenticateRequest(request, level)
		switch {
		case pgerror.GetCode(err) == pgerrcode.InvalidPassword:
			response.Header().Set("WWW-Authenticate", `Basic realm="regionsql", charset="UTF-8"`)
			http.Error(response, err.Error(), http.StatusUnauthorized)
		case err != nil:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		case level == accessSuperuser && !isSuperuser:
			http.Error(response, "the role is not a superuser", http.StatusForbidden)
		default:
			serve(response, request)
		}
	}
}

func (n *instance) authenticateRequest(request *http.Request, level accessLevel) (isSuperuser bool, err error) {
	user, password, hasCredentials := request.BasicAuth()
	if !hasCredentials {
		return false, pgerror.New(pgerrcode.InvalidPassword, "the name and password of a SQL role are required")
	}
	err = n.useLayers(request.Context(), func(ctx context.Context, running *layers) error {
		if level == accessMonitor {
			return running.verifyStoredPassword(ctx, user, password)
		}
		isSuperuser, err = running.sqlEngine.VerifyPassword(ctx, user, password, n.Certificates == nil)
		return err
	})
	return isSuperuser, err
}

// verifyStoredPassword uses this node's own copy of the roles, however old, because metrics matter most
// while the node has no quorum or no trusted clock.
func (l *layers) verifyStoredPassword(ctx context.Context, user, password string) error {
	role, err := schema.FindStoredRole(l.host.ScanLatestGlobal, user)
	if err != nil {
		return err
	}
	if role == nil {
		role = new(schema.Role)
	}
	if !schema.MatchesVerifier(ctx, role.Verifier, password) || !role.CanLogin {
		return sql.NewPasswordError(user)
	}
	return nil
}
