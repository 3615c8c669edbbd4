FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
# A gateway needs the public authorities to download a tokenizer. The Helm chart's scripts need curl and jq.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl jq \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/kvfleet /usr/local/bin/kvfleet
RUN useradd --system --uid 10001 --create-home --home-dir /var/lib/kvfleet kvfleet
USER 10001
WORKDIR /var/lib/kvfleet
ENTRYPOINT ["kvfleet"]
CMD ["demo"]
