//! A graph of "must come before", and the search for a cycle in it.

use std::collections::VecDeque;

pub(super) type Point = usize;
pub(super) type Edge = (Point, Point);

/// The points of one cycle, in its order, if there is any.
pub(super) fn cycle(edges: &mut [Edge]) -> Option<Vec<Point>> {
    let points = edges.iter().map(|(from, to)| from.max(to) + 1).max()?;
    edges.sort_unstable();
    let after = |point: Point| {
        let own = &edges[edges.partition_point(|edge| edge.0 < point)..];
        own.iter().take_while(move |edge| edge.0 == point).map(|edge| edge.1)
    };

    // Take away each point that waits for none. What is left lies on a cycle, or behind one.
    let mut waits = vec![0_u32; points];
    edges.iter().for_each(|(_, to)| waits[*to] += 1);
    let mut free = Vec::from_iter((0..points).filter(|point| waits[*point] == 0));
    while let Some(point) = free.pop() {
        for next in after(point) {
            waits[next] -= 1;
            free.extend((waits[next] == 0).then_some(next));
        }
    }
    let mut before = vec![None; points];
    edges.iter().filter(|edge| waits[edge.0] > 0).for_each(|&(from, to)| before[to] = Some(from));
    let left = waits.iter().position(|count| *count > 0);
    let start = std::iter::successors(left, |point| before[*point]).nth(points)?;

    // The shortest way back to it is the easiest to read.
    let (mut before, mut queue) = (vec![None; points], VecDeque::from([start]));
    while before[start].is_none() {
        let point = queue.pop_front()?;
        for next in after(point) {
            if before[next].is_none() {
                before[next] = Some(point);
                queue.push_back(next);
            }
        }
    }
    let back = |point: &Point| before[*point].filter(|point| *point != start);
    let mut cycle = Vec::from_iter(std::iter::successors(Some(start), back));
    cycle.reverse();
    Some(cycle)
}
