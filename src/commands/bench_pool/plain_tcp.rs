//! The roofline: blocking sockets that copy a working set, with no protocol and no checksum.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kvfleet_transport::{Buffer, BufferPool};
use serde::Serialize;
use socket2::{Domain, Socket, Type};

use super::{Throughput, get_cpu_time};

const STREAM_COUNTS: [usize; 4] = [4, 8, 16, 32];
const CONGESTION_CONTROLS: [&str; 3] = ["cubic", "reno", "bbr"];
const CALL_BYTES: usize = 1 << 20;
const WARM_UP_TIME: Duration = Duration::from_millis(200);
const MEASUREMENT_TIME: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct PlainTcpReport {
    stream_count: usize,
    congestion_control: &'static str,
    #[serde(flatten)]
    throughput: Throughput,
}

/// Sends from `source_bytes` of memory into `destination_bytes`, both in huge pages.
pub fn find_best_throughput(
    source_bytes: usize,
    destination_bytes: usize,
) -> Result<PlainTcpReport> {
    let pool = BufferPool::default();
    let [sources, mut destinations] = [source_bytes, destination_bytes].map(|byte_count| {
        let call_count = (byte_count / CALL_BYTES).max(STREAM_COUNTS[STREAM_COUNTS.len() - 1]);
        let mut buffers: Vec<_> = (0..call_count).map(|_| pool.allocate(CALL_BYTES)).collect();
        buffers
            .iter_mut()
            .for_each(|buffer| buffer.as_mut().fill(1));
        buffers
    });
    let sources: Vec<&[u8]> = sources.iter().map(AsRef::as_ref).collect();
    let mut reports = Vec::new();
    for congestion_control in CONGESTION_CONTROLS {
        // The kernel may lack an algorithm, or allow it only to root.
        if create_socket(congestion_control).is_err() {
            continue;
        }
        for stream_count in STREAM_COUNTS {
            let throughput = measure_streams(
                &sources,
                &mut destinations,
                stream_count,
                congestion_control,
            )?;
            println!("plain TCP, {congestion_control:5}, {stream_count:2} streams  {throughput}");
            reports.push(PlainTcpReport {
                stream_count,
                congestion_control,
                throughput,
            });
        }
    }
    let best = reports.into_iter().max_by(|left, right| {
        left.throughput
            .gb_per_second
            .total_cmp(&right.throughput.gb_per_second)
    });
    best.context("no congestion control algorithm can be selected")
}

fn create_socket(congestion_control: &str) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_congestion(congestion_control.as_bytes())?;
    Ok(socket)
}

fn measure_streams(
    sources: &[&[u8]],
    destinations: &mut [Buffer],
    stream_count: usize,
    congestion_control: &str,
) -> Result<Throughput> {
    let listener = create_socket(congestion_control)?;
    listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    listener.listen(1)?;
    let connect_pair = |_| -> io::Result<(TcpStream, TcpStream)> {
        let reader = create_socket(congestion_control)?;
        reader.connect(&listener.local_addr()?)?;
        Ok((listener.accept()?.0.into(), reader.into()))
    };
    let pairs = (0..stream_count)
        .map(connect_pair)
        .collect::<io::Result<Vec<_>>>()?;
    let parts = (sources.chunks(sources.len() / stream_count))
        .zip(destinations.chunks_mut(destinations.len() / stream_count));
    let (received_bytes, is_stopped) = (&AtomicU64::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        for ((mut writer, mut reader), (sources, destinations)) in pairs.into_iter().zip(parts) {
            // The writer ends when the reader closes its socket.
            scope.spawn(move || {
                sources
                    .iter()
                    .cycle()
                    .try_for_each(|source| writer.write_all(source))
            });
            scope.spawn(move || -> io::Result<()> {
                for index in (0..destinations.len())
                    .cycle()
                    .take_while(|_| !is_stopped.load(Relaxed))
                {
                    reader.read_exact(destinations[index].as_mut())?;
                    received_bytes.fetch_add(CALL_BYTES as u64, Relaxed);
                }
                Ok(())
            });
        }
        let sample_after = |delay| {
            std::thread::sleep(delay);
            (
                received_bytes.load(Relaxed),
                Instant::now(),
                get_cpu_time(&[std::process::id()]),
            )
        };
        let (start, end) = (sample_after(WARM_UP_TIME), sample_after(MEASUREMENT_TIME));
        is_stopped.store(true, Relaxed);
        Ok(Throughput::new(
            end.0 - start.0,
            end.1 - start.1,
            end.2? - start.2?,
        ))
    })
}
