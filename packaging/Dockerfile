# Build from the repository's root: docker build -f packaging/Dockerfile -t regionsql:VERSION .
# Both stages use one Debian release, because the binary links the C library dynamically.
FROM golang:1.26-trixie AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN packaging/build-release /archive && mkdir /release && tar -C /release --strip-components=1 -xzf /archive/*.tar.gz

FROM debian:trixie-slim
RUN useradd --uid 10001 --user-group regionsql && install -d -o regionsql -g regionsql -m 700 /var/lib/regionsql
# The public authorities verify the object stores of backups.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /release /usr/local
USER 10001:10001
WORKDIR /var/lib/regionsql
VOLUME /var/lib/regionsql
EXPOSE 5432 7400 7480
ENTRYPOINT ["regionsql"]
