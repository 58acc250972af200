//! Polynomial evaluation and Lagrange interpolation over the scalar field.

use super::curve::Scalar;

/// Returns the value at `point` of the polynomial with `coefficients`, constant term first.
pub fn evaluate_polynomial(coefficients: &[Scalar], point: u64) -> Scalar {
    let point = Scalar::from(point);
    coefficients.iter().rev().fold(Scalar::default(), |sum, &coefficient| sum * point + coefficient)
}

/// Returns `1 / product(other - point)` over all other `points`, which must be distinct.
pub fn compute_barycentric_weight(points: &[u64], point: u64) -> Scalar {
    let others = points.iter().filter(|&&other| other != point);
    let differences = others.map(|&other| Scalar::from(other) - Scalar::from(point));
    differences.fold(Scalar::from(1), |product, difference| product * difference).invert()
}

/// Returns the coefficients that interpolate values at distinct nonzero `points` to the point 0.
pub fn compute_lagrange_coefficients(points: &[u64]) -> Vec<Scalar> {
    let product = points.iter().fold(Scalar::from(1), |product, &point| product * point.into());
    let compute_coefficient =
        |&point| product * Scalar::from(point).invert() * compute_barycentric_weight(points, point);
    points.iter().map(compute_coefficient).collect()
}
